"""An audit of the promises that shares no code with the node. See docs/testing/audit.md."""
