# `where=tier:'pro'` and `tier:pro or tier:free` matched nothing

Found by a model trying the product as a new user.

**Showed:** Both queries gave 200 and no rows.

**Cause:** After `:` any text was the value. Only the other operators refused what looked like a mistake, and they had no way to say that it was none.

**Fix:** One check holds for all operators, in `Where.parse`, which every interface uses. `literal(FIELD)` in place of the field turns the check off.

Reading quotes as quotes was rejected. `table delete --where 'note:"x"'` would have silently begun to delete other rows, and a program would have had to escape its values. `literal(FIELD)` was an unknown field before, so no working test changes its meaning.

**Cost:** A value such as `Tom and Jerry` now needs `literal`. The refusal shows the text to send.

**Test:** `WhereTest`.
