# The independent check

## Method

The checker in `faults/` was written from the documents alone, by a model that wrote none of the product and did not read its source.
[guarantees.md](../docs/guarantees.md#checking-from-outside) describes the load and the checks.
