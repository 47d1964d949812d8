
**The next question:** does 20 million stay fresh through a slowed and a killed server, once streams are spread and lost packets are resent soon?
