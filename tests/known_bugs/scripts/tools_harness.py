"""The harness of the operator's tools."""

from shared_harnesses import load_harness

harness = load_harness("maintenance")
