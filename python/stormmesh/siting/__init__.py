"""Ranks pipes as places for new gates: `python3 -m stormmesh.siting`. docs/siting.md is the manual."""
