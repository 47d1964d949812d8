# Kafka's OAuth login did not work

Found by a model reading public bug reports. With `OAUTHBEARER` and Kafka's own callback handler, a deploy was refused with the name of a missing class.

Kafka's client needs jose4j for that login, and does not declare it (KAFKA-20184). `kafka/pom.xml` now does. `OAuthLibraryTest` loads the client's validator.
