# `table delete --where 'note<>2027'` deleted the wrong rows

Found by a model testing the commands that read files.

**Shows:** the test was read as `<` with the value `>2027`. `note>= tea` and `note>a and sum>100` also matched too many rows.

**Cause:** any text is a valid bound for a string.

**Fix:** `Where.parse`, which the commands and all three ports use, refuses a bound that starts with an operator or a quote, has a space at either end, or looks like a further test. Equality keeps any value, since a mistyped one matches nothing. The cost: such a bound can be given only through the constructor of `Where`.

**Test:** `WhereTest`.
