#!/usr/bin/env python3
"""Measure how many of the defects in mutations.toml random simulation seeds find.

Exits with 0 if they find 90% and no seed fails without a mutation, and otherwise with 1.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path

from mutants import SWITCH_VARIABLE, MutationError, build_program, insert_switches, load_mutations

REQUIRED_PERCENTAGE = 90
SEED_TIMEOUT_SECONDS = 90
# One failure may come from a defect that is too rare for the unmutated seeds to show it.
CONFIRMING_FAILURE_COUNT = 2
RESOURCE_FAILURE = "the seed timed out or was killed"
UNMUTATED = "(unmutated)"


@dataclass
class Search:
    """The seeds that have run with one mutation."""

    name: str
    seed_count: int = 0
    seconds: float = 0
    violations: dict[int, str] = field(default_factory=dict)

    def is_confirmed(self) -> bool:
        return len(self.violations) >= CONFIRMING_FAILURE_COUNT

    def compute_rank(self) -> int:
        """A mutation that has failed once gets half as many seeds as a survivor."""
        return self.seed_count * (2 if self.violations and self.name != UNMUTATED else 1)

    def format_row(self) -> str:
        seed, violation = min(self.violations.items(), default=("-", ""))
        return f"{self.name:38} {seed:>7} {self.seed_count:6} {self.seconds:7.0f}  {violation:.240}"


def extract_cause(violation: str) -> str:
    """Returns the last two clauses of `violation` without its numbers and data."""
    text = re.split(r"[\[{]", re.sub(r" ?[^\s:]*\d[^\s:]*", "", violation))[0]
    return ": ".join(text.rstrip(": ").split(": ")[-2:])


def remove_unmutated_causes(searches: dict[str, Search]) -> None:
    """A mutation changes the schedule of a seed, which can then meet another defect by chance."""
    causes = set(map(extract_cause, searches[UNMUTATED].violations.values()))
    for search in searches.values():
        if search.name != UNMUTATED:
            items = search.violations.items()
            search.violations = {seed: it for seed, it in items if extract_cause(it) not in causes}


@cache
def run_seed(program: Path, name: str, seed: int) -> str | None:
    """Returns the first line of the violation, or None if `seed` passes."""
    try:
        result = subprocess.run(
            [program, f"--seed={seed}", "--threads=1"],
            env={SWITCH_VARIABLE: name},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=SEED_TIMEOUT_SECONDS,
            check=False,
        )
    except subprocess.TimeoutExpired:
        return RESOURCE_FAILURE
    if result.returncode == -signal.SIGKILL:
        return RESOURCE_FAILURE
    if result.returncode == 0:
        return None
    # The message of a panic is on the line after its location.
    output = re.sub(r":\s*\n", ": ", result.stdout.strip().removeprefix(f"seed {seed} failed: "))
    return output.partition("\n")[0] or f"exit status {result.returncode}"


def run_trial(program: Path, name: str, seed: int) -> tuple[dict[str, str], float]:
    """Returns any violation by the name of the search that it counts for, and the seconds taken."""
    start, violations = time.monotonic(), {}
    if violation := run_seed(program, name, seed):
        if unmutated := run_seed(program, UNMUTATED, seed):
            violations = {UNMUTATED: unmutated}
        elif violation != RESOURCE_FAILURE:
            violations = {name: violation}
    return violations, time.monotonic() - start


def run_searches(
    program: Path, names: list[str], first_seed: int, job_count: int, deadline: float
) -> dict[str, Search]:
    """Gives each free CPU to the mutation of the lowest rank, until two of its seeds have failed.

    The unmutated program runs as many seeds as a survivor.
    """
    searches = {name: Search(name) for name in [UNMUTATED, *names]}
    running: dict[Future[tuple[dict[str, str], float]], tuple[Search, int]] = {}
    with ThreadPoolExecutor(job_count) as executor:
        while True:
            unconfirmed = [searches[name] for name in names if not searches[name].is_confirmed()]
            while unconfirmed and len(running) < job_count and time.monotonic() < deadline:
                search = min(searches[UNMUTATED], *unconfirmed, key=Search.compute_rank)
                seed = first_seed + search.seed_count
                search.seed_count += 1
                if seed in searches[UNMUTATED].violations:
                    continue
                running[executor.submit(run_trial, program, search.name, seed)] = (search, seed)
            if not running:
                return searches
            for trial in wait(running, return_when=FIRST_COMPLETED).done:
                (search, seed), (violations, seconds) = running.pop(trial), trial.result()
                search.seconds += seconds
                for name, violation in violations.items():
                    searches[name].violations[seed] = violation
                    print(f"{name}: seed {seed} failed: {violation:.240}", file=sys.stderr)
                    remove_unmutated_causes(searches)


def parse_arguments(known_names: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=known_names, help="default: all mutations")
    parser.add_argument("--minutes", type=float, default=57, help="with the build; default: 57")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--seed", type=int, default=0, help="the first seed; default: 0")
    parser.add_argument("--check", action="store_true", help="only check that every edit applies")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(known_names):
        parser.error(f"mutations.toml lacks {', '.join(sorted(unknown_names))}")
    if arguments.jobs < 1 or arguments.seed < 0:
        parser.error("--jobs must be at least 1, and --seed at least 0")
    return arguments


def main() -> int:
    start = time.monotonic()
    mutations = {mutation.name: mutation for mutation in load_mutations()}
    arguments = parse_arguments(list(mutations))
    texts = insert_switches(list(mutations.values()))
    if arguments.check:
        return 0
    program = build_program(texts, arguments.jobs)
    print(f"built {program} in {time.monotonic() - start:.0f} s", file=sys.stderr)
    deadline = start + 60 * arguments.minutes
    searches = run_searches(program, arguments.names, arguments.seed, arguments.jobs, deadline)

    print(f"{'Mutation':38} {'Seed':>7} {'Tried':>6} {'Seconds':>7}  Violation")
    print("\n".join(search.format_row() for search in searches.values()), end="\n\n")
    unmutated_failures = sorted(searches.pop(UNMUTATED).violations)
    survivors = [name for name, search in searches.items() if not search.violations]
    caught_count = len(searches) - len(survivors)
    print(f"Caught {caught_count} of {len(searches)} in {time.monotonic() - start:.0f} s")
    for name in survivors:
        print(f"Survived: {name}: {mutations[name].effect}")
    for search in searches.values():
        if search.violations and not search.is_confirmed():
            print(f"Caught only once, so check that the violation fits: {search.name}")
    if unmutated_failures:
        print(f"These seeds fail without a mutation: {unmutated_failures}")
    return int(bool(unmutated_failures) or 100 * caught_count < REQUIRED_PERCENTAGE * len(searches))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except MutationError as error:
        sys.exit(f"error: {error}")
