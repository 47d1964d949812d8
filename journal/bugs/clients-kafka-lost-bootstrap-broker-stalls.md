# The death of the one named broker kept all reads stale

Found by a model testing the connectors.

**Showed:** `bootstrap.servers` named one of three brokers, and that died. Kafka recovered and records were applied, but reads stayed stale.

**Cause:** after a timeout a source makes its clients anew, and those started from the dead address. A sink's new writer did too.

**Fix:** once no named broker answers, a source's clients start from those that its survey still hears. A sink remembers the brokers that it last found (`KnownBrokers`).
A node that starts, or takes a source or sink anew after a deploy or a change of nodes, still needs a named broker, as any new client of Kafka does.

**Test:** `BrokerSurveyTest.newClientsOfSourcesAndSinksOutliveTheOnlyBrokerThatIsNamed`, and a source with three real brokers.

**Cost:** a source's readers start again when the named brokers go or return.
