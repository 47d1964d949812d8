# Sharing out work by measured speed

**The question, written before the cluster was started:** does an epoch get shorter on the same 30 servers if owners get work by their measured speed, in one round of moves? The old build runs in turn with the new.

**The next question:** does 20 million stay fresh through a slowed and a killed server, once streams are spread and lost packets are resent soon?
