# Valid records became dead letters because of the schema registry

Found by a model reading public bug reports.

- With one server down and another behind, the answer "no such schema" was believed. Now every server must give it, and the record waits otherwise.
- Confluent 8 can put the schema's id into the header `__value_schema_id`, as a GUID. `SchemaId` now reads both places.
- A 403 did not refuse a deploy. It does now, but only if `/subjects` is forbidden too: the deploy asks for schema 1, which may belong to a subject that the account rightly cannot read.

Tests: `RegistryFormatsTest`.
