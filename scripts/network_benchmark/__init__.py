"""Measures a test network on many machines under load and faults. See docs/load.md."""
