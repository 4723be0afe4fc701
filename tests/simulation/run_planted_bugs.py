#!/usr/bin/env python3
"""Plants each bug of planted_bugs/*.toml in a copy of the source and checks that it is caught.

An entry replaces `old` by `new` in `file`. `old` must occur exactly once; whitespace is ignored.
Entries with one `name` are one bug. `faults`, if present, restricts the seeds to these fault kinds.
`test`, as "PROGRAM:FILTER", names directed tests that replace the seeds, for a bug that needs a
sequence of events which seeds do not produce.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
COPIED_PATHS = ("CMakeLists.txt", "CMakePresets.json", "cmake", "examples", "src", "tests")
SIMULATION_TARGET = "widecore_simulation"
# A planted bug may leave a variable unused.
WARNING_SUPPRESSION = '#pragma clang diagnostic ignored "-Weverything"\n'


@dataclass
class Bug:
    """The changed source of each file, and the program and options that must then fail."""

    sources: dict[str, str] = field(default_factory=dict)
    target: str = SIMULATION_TARGET
    options: list[str] = field(default_factory=list)


def substitute_text(source: str, edit: dict[str, str]) -> str:
    """Replaces the one occurrence of edit["old"] in `source`, ignoring whitespace."""
    pattern = r"\s*".join(re.escape(token) for token in re.findall(r"\w+|\S", edit["old"]))
    result, count = re.subn(pattern, lambda _: edit["new"], source)
    if count != 1:
        sys.exit(f"{edit['name']}: 'old' occurs {count} times in {edit['file']}, expected once")
    return result


def load_bugs(names: list[str]) -> dict[str, Bug]:
    """Returns the bugs with these names, or all."""
    bugs: dict[str, Bug] = {}
    paths = sorted(Path(__file__).with_name("planted_bugs").glob("*.toml"))
    for edit in (edit for path in paths for edit in tomllib.loads(path.read_text())["bug"]):
        if names and edit["name"] not in names:
            continue
        bug = bugs.setdefault(edit["name"], Bug())
        file = edit["file"]
        source = bug.sources.get(file) or WARNING_SUPPRESSION + (ROOT / file).read_text()
        bug.sources[file] = substitute_text(source, edit)
        if "faults" in edit:
            bug.options = [f"--only={edit['faults']}"]
        if "test" in edit:
            bug.target, test_filter = edit["test"].split(":", 1)
            bug.options = [f"--gtest_filter={test_filter}"]
    return bugs


def copy_source(directory: Path) -> None:
    """Replaces the source in `directory` and configures its build."""
    (directory / "programs").mkdir(parents=True, exist_ok=True)
    for name in COPIED_PATHS:
        if (ROOT / name).is_dir():
            shutil.rmtree(directory / name, ignore_errors=True)
            shutil.copytree(ROOT / name, directory / name, copy_function=shutil.copy)
        else:
            shutil.copy(ROOT / name, directory / name)
    launcher = ["-DCMAKE_CXX_COMPILER_LAUNCHER=ccache"] if shutil.which("ccache") else []
    subprocess.run(
        ["cmake", "--preset", "dev", *launcher], cwd=directory, check=True, capture_output=True
    )


def build_program(directory: Path, name: str, bug: Bug, job_count: int) -> Path:
    """Builds bug.target with bug.sources in place of the files that they name."""
    original_sources = {file: (directory / file).read_text() for file in bug.sources}
    for file, source in bug.sources.items():
        (directory / file).write_text(source)
    subprocess.run(
        ["ninja", "--quiet", "-C", "build/dev", f"-j{job_count}", bug.target],
        cwd=directory,
        check=True,
    )
    for file, source in original_sources.items():
        (directory / file).write_text(source)
    program = directory / "programs" / name
    shutil.copy(directory / "build/dev/bin" / bug.target, program)
    return program


def find_failure(program: Path, bug: Bug, seeds: str, job_count: int) -> str | None:
    """Returns the message of a failing seed, which starts with "seed N", if there is one."""
    simulation = subprocess.run(
        [program, "--max-failures=1", f"--jobs={job_count}", f"--seeds={seeds}", *bug.options],
        capture_output=True,
        text=True,
        check=False,
    )
    return None if simulation.returncode == 0 else simulation.stdout.splitlines()[0]


def find_failed_test(program: Path, bug: Bug) -> str | None:
    """Returns the line that reports the first failed test, if there is one."""
    output = subprocess.run([program, *bug.options], capture_output=True, text=True, check=False)
    lines = output.stdout.splitlines()
    return next((line for line in lines if line.startswith("[  FAILED  ]")), None)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to plant (default: all)")
    parser.add_argument("--seed-count", type=int, default=20_000)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--directory", type=Path, default=ROOT / "build" / "planted_bugs")
    parser.add_argument(
        "--build-only", action="store_true", help="only leave the programs in DIRECTORY/programs"
    )
    parser.add_argument(
        "--check-patterns", action="store_true", help="only check that each 'old' occurs once"
    )
    arguments = parser.parse_args()
    bugs = load_bugs(arguments.names)
    if unknown_names := set(arguments.names) - set(bugs):
        parser.error(f"unknown bugs: {', '.join(sorted(unknown_names))}")
    if arguments.check_patterns:
        return 0

    copy_source(arguments.directory)
    unchanged_programs = {
        target: build_program(
            arguments.directory, f"unchanged_{target}", Bug(target=target), arguments.jobs
        )
        for target in sorted({bug.target for bug in bugs.values()})
    }
    missed_count = 0
    for name, bug in bugs.items():
        program = build_program(arguments.directory, name, bug, arguments.jobs)
        if arguments.build_only:
            continue
        unchanged_program = unchanged_programs[bug.target]
        if bug.target == SIMULATION_TARGET:
            failure = find_failure(program, bug, f"1-{arguments.seed_count}", arguments.jobs)
            is_unrelated = failure and find_failure(unchanged_program, bug, failure.split()[1], 1)
        else:
            failure = find_failed_test(program, bug)
            is_unrelated = failure and find_failed_test(unchanged_program, bug)
        if is_unrelated:
            sys.exit(f"the unchanged source fails too: {failure}")
        missed_count += failure is None
        print(f"{name}: {'MISSED' if failure is None else failure[:160]}", flush=True)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
