# The schema registry got a placeholder as its password

Found by a model testing the Kafka connectors.

**Showed:** `${file:…}` in `schema.registry.basic.auth.user.info` was sent as it stood.

**Cause:** only Kafka's config classes resolve providers.

**Fix:** `ConfigProviders` resolves them with such a class, at each question to the registry. The result is never stored.

**Elsewhere:** `isolation.level` and `bootstrap.servers` were read unresolved too, and a provided secret was not hidden in error messages. All three now use that class.

**Cost:** `dead-letters resend` needs the provider on its own machine.

**Tests:** `RegistryFormatsTest.aConfigProviderFillsIn…`, `SourceSettingsTest.theIsolationLevelMayComeFromAConfigProvider`.
