"""Measures a test network on many machines under load and faults. See README.md."""
