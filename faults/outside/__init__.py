"""Checks the promises from outside, by the documented interfaces alone. It shares no code with the product."""
