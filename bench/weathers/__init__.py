"""The parts of bench/weather."""
