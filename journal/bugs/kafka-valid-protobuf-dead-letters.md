# Valid Protobuf records became dead letters

Found by a model testing the Kafka connectors.

**Showed:** `google.type.Money`, an enum with an underscore in its name, a hexadecimal default, and an enum's default in an integer field.

**Cause:** only three built-in imports were known, and [defaults were read as text](kafka-protobuf-values-misread.md).

**Fix:** imports of `google/protobuf` and `google/type` are read from Protobuf's jars. Underscores are ignored on both sides of an enum's prefix.

**Left:** the parser knows no editions, so such schemas make dead letters that say so.

**Cost:** none.

**Tests:** `RegistryFormatsTest.proto2DefaultsFollowTheRulesForLiterals`, `.groupsExtensionsAndBuiltInImports…`.
