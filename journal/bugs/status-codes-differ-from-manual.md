# The manual misspelt the problem codes

Found by a model testing the status.

**How it showed.** A script that looked for `TOO_FEW_NODES` never matched.

**Cause.** The JSON has lower case, and the manual had Java's capitals.

**Fix.** The manual follows the JSON. Changing the JSON would silence the scripts that work today.

**Test.** `JointStatusTest.theManualSpellsEachCodeAsTheJsonDoes`.
