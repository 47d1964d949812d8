# One `--param` dropped all parameters of the settings file

Found by a model testing the commands that read files.

**Shows:** the job ran with defaults in their place.

**Cause:** `Settings.over` took all parameters for one setting.

**Fix:** each parameter overrides only that of its name. It costs nothing.

**Test:** `SettingsTest.aParameterOverridesOnlyThatOfItsName`.
