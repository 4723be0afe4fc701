"""Tests of the open bugs that docs/known-issues.md lists."""

import time
from collections.abc import Callable

import pytest


class KnownIssueError(Exception):
    """A failed set-up raises anything but this, and so fails the test."""


def expect_failure(reason: str) -> pytest.MarkDecorator:
    """The test must fail in `assert_promise`. Remove this mark with the fix."""
    return pytest.mark.xfail(reason=reason, raises=KnownIssueError, strict=True)


def assert_promise(is_kept: bool, description: str) -> None:
    if not is_kept:
        raise KnownIssueError(description)


def assert_promise_within(
    timeout_s: float, is_kept: Callable[[], object], description: str
) -> None:
    """Repeats `is_kept` until it is true. `description` states the violation."""
    deadline = time.monotonic() + timeout_s
    while not is_kept():
        assert_promise(time.monotonic() < deadline, f"after {timeout_s} s, {description}")
        time.sleep(0.2)
