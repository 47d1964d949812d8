# A deleted history passed for one without changes

Found by a model, before any release had histories.

A read as of a past time gives the `before` of the first later change, or else the present row. After an admin had deleted a row's history there was no later change, so every past time gave today's values.

A delete of a history whose row still exists now leaves the time of the delete, and earlier times are refused (`DeletedHistories`). An erasure deletes the row too, so its second pass leaves nothing.
Test: `HistoryTest.aDeletedHistoryRefusesEarlierTimesAndKeepsNoValueOfItsEpoch`.
