"""Support for tests that run real widecore processes."""
