#!/usr/bin/env python3
"""Plants each bug of planted_bugs.toml in a copy of the source and checks that a seed fails."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
COPIED_PATHS = ("CMakeLists.txt", "CMakePresets.json", "cmake", "src", "tests")


def copy_source(directory: Path) -> None:
    """Replaces the source in `directory` and keeps its build directory."""
    directory.mkdir(parents=True, exist_ok=True)
    for name in COPIED_PATHS:
        if (ROOT / name).is_dir():
            shutil.rmtree(directory / name, ignore_errors=True)
            shutil.copytree(ROOT / name, directory / name, copy_function=shutil.copy)
        else:
            shutil.copy(ROOT / name, directory / name)
    launcher = ["-DCMAKE_CXX_COMPILER_LAUNCHER=ccache"] if shutil.which("ccache") else []
    # A planted bug may leave a variable unused.
    flags = "-DCMAKE_CXX_FLAGS=-O1 -w"
    subprocess.run(
        ["cmake", "--preset", "dev", flags, *launcher],
        cwd=directory,
        check=True,
        stdout=subprocess.DEVNULL,
    )


def substitute_text(source: str, bug: dict[str, str]) -> str:
    """Replaces the one occurrence of bug["old"] in `source`, ignoring differences in whitespace."""
    pattern = r"\s*".join(re.escape(token) for token in re.findall(r"\w+|\S", bug["old"]))
    result, count = re.subn(pattern, lambda _: bug["new"], source)
    if count != 1:
        sys.exit(f"{bug['name']}: 'old' occurs {count} times in {bug['file']}, expected once")
    return result


def load_bugs() -> dict[str, dict[str, str]]:
    """Returns the changed source of each file of each bug."""
    bugs: dict[str, dict[str, str]] = {}
    for edit in tomllib.loads(Path(__file__).with_name("planted_bugs.toml").read_text())["bug"]:
        sources = bugs.setdefault(edit["name"], {})
        source = sources.get(edit["file"]) or (ROOT / edit["file"]).read_text()
        sources[edit["file"]] = substitute_text(source, edit)
    return bugs


def find_failure(arguments: argparse.Namespace) -> str | None:
    """Builds the copy and returns the message of a failing seed, if there is one."""
    subprocess.run(
        ["ninja", "--quiet", "-C", "build/dev", f"-j{arguments.jobs}", "widecore_simulation"],
        cwd=arguments.directory,
        check=True,
    )
    command = ["build/dev/bin/widecore_simulation", "--max-failures=1", f"--jobs={arguments.jobs}"]
    command.append(f"--seeds=1-{arguments.seed_count}")
    if arguments.without:
        command.append(f"--without={arguments.without}")
    simulation = subprocess.run(
        command,
        cwd=arguments.directory,
        capture_output=True,
        text=True,
        check=False,
    )
    return None if simulation.returncode == 0 else simulation.stdout.splitlines()[0]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to plant (default: all)")
    parser.add_argument("--seed-count", type=int, default=2000)
    parser.add_argument("--without", help="fault kinds to leave out, separated by commas")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--directory", type=Path, default=ROOT / "build" / "planted_bugs")
    arguments = parser.parse_args()

    bugs = load_bugs()
    if unknown_names := set(arguments.names) - set(bugs):
        parser.error(f"unknown bugs: {', '.join(sorted(unknown_names))}")

    copy_source(arguments.directory)
    if failure := find_failure(arguments):
        sys.exit(f"the unchanged source fails: {failure}")
    missed_count = 0
    for name in arguments.names or bugs:
        paths = {arguments.directory / file: source for file, source in bugs[name].items()}
        original_sources = {path: path.read_text() for path in paths}
        for path, source in paths.items():
            path.write_text(source)
        failure = find_failure(arguments)
        for path, source in original_sources.items():
            path.write_text(source)
        missed_count += failure is None
        print(f"{name}: {'MISSED' if failure is None else failure[:160]}", flush=True)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
