# Kafka records with every name changed left `status` healthy

Found by a model testing the clients.

**How it showed.** A producer moved to camel case. Its records became dead letters for their missing key, and nothing else said so.

**Cause.** The rule for misnamed fields left out records that lack every field.

**Fix.** Such a record is misnamed like any other. Only a deploy's sample still passes over it.

**Cost.** A stray record of another form makes `status` unhealthy until its letter is deleted.

**Test.** `NameRuleTest`.
