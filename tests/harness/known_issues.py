"""Tests of the open bugs that docs/known-issues.md lists."""

import pytest


class KnownIssueError(Exception):
    """A failed set-up raises anything but this, and so fails the test."""


def expect_failure(reason: str) -> pytest.MarkDecorator:
    """The test must fail in `assert_promise`. Remove this mark with the fix."""
    return pytest.mark.xfail(reason=reason, raises=KnownIssueError, strict=True)


def assert_promise(is_kept: bool, description: str) -> None:
    if not is_kept:
        raise KnownIssueError(description)
