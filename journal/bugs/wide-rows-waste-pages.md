# Wide rows of varied sizes took five times their bytes

**Found by** a model reading the engine.

**How it showed.** 200 rows of 100 to 900 kB, 100 MB in all, counted as 492 MB against the memory limit.

**Cause.** Each size class of each partition began with a page of four to eight slots, and a wide row is mostly alone in its class. Fewer than sixteen free slots were never given back, however large.

**Fix.** A class's first page holds one slot, and its pages grow with it. Free slots are given back from 64 KiB on.

**Test.** `MemoryTest.aFewWideRowsOfVariedSizesTakeLittleMoreThanTheirBytes`.

**Cost.** A few more pages for each class. A row that is alone in its class can still take twice its bytes, since pages are powers of two.
