# The final check of the promises

Its runs are yet to be made.
