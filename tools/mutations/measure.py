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
from math import comb
from pathlib import Path

from mutants import SWITCH_VARIABLE, MutationError, build_program, insert_switches, load_mutations

REQUIRED_PERCENTAGE = 90
SEED_TIMEOUT_SECONDS = 90
# A mutation changes the schedule of a seed, which can then meet another defect by chance. It is
# caught only if its seeds fail significantly more often than those of the unmutated program.
CAUGHT_P_VALUE = 0.01
# This is lower, because a search repeats the test after each failure.
STOPPING_P_VALUE = 0.001
# Every test uses the unmutated seeds, so there are this many for each seed of a survivor.
UNMUTATED_SEED_RATIO = 4
RESOURCE_FAILURE = "the seed timed out or was killed"
UNMUTATED = "(unmutated)"


@dataclass
class Search:
    """The seeds that have run with one mutation."""

    name: str
    started_count: int = 0
    # Omits the seeds that timed out, which a loaded machine can cause.
    finished_count: int = 0
    seconds: float = 0
    violations: dict[int, str] = field(default_factory=dict)
    timed_out_seeds: list[int] = field(default_factory=list)

    def compute_p_value(self, unmutated: "Search") -> float:
        """Returns the probability that a harmless mutation gets at least this share of failures.

        This is Fisher's exact test, one-sided.
        """
        total = len(self.violations) + len(unmutated.violations)
        outcome_count = sum(
            comb(self.finished_count, count) * comb(unmutated.finished_count, total - count)
            for count in range(len(self.violations), total + 1)
        )
        return outcome_count / comb(self.finished_count + unmutated.finished_count, total)

    def compute_rank(self) -> int:
        return self.started_count * (1 if self.name == UNMUTATED else UNMUTATED_SEED_RATIO)

    def record_result(self, seed: int, violation: str | None, seconds: float) -> None:
        self.seconds += seconds
        if violation == RESOURCE_FAILURE:
            self.timed_out_seeds.append(seed)
            return
        self.finished_count += 1
        if violation:
            self.violations[seed] = violation
            print(f"{self.name}: seed {seed} failed: {violation:.240}", file=sys.stderr)

    def format_row(self, unmutated: "Search") -> str:
        counts = f"{len(self.violations):6} {self.finished_count:6} {self.seconds:7.0f}"
        p_value = "" if self is unmutated else f"{self.compute_p_value(unmutated):.4f}"
        seed, violation = min(self.violations.items(), default=("-", ""))
        return f"{self.name:38} {counts} {p_value:>7} {seed:>7}  {violation:.240}"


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


def run_trial(program: Path, name: str, seed: int) -> tuple[int, str | None, float]:
    """Returns `seed`, its violation, and the seconds taken."""
    start = time.monotonic()
    return seed, run_seed(program, name, seed), time.monotonic() - start


def run_searches(
    program: Path, names: list[str], first_seed: int, job_count: int, deadline: float
) -> tuple[Search, list[Search]]:
    """Gives each free CPU to the undecided search of the lowest rank.

    Returns the search of the unmutated program, and those of `names`.
    """
    unmutated, searches = Search(UNMUTATED), [Search(name) for name in names]
    running: dict[Future[tuple[int, str | None, float]], Search] = {}
    with ThreadPoolExecutor(job_count) as executor:
        while True:
            undecided = [it for it in searches if it.compute_p_value(unmutated) > STOPPING_P_VALUE]
            while undecided and len(running) < job_count and time.monotonic() < deadline:
                search = min(unmutated, *undecided, key=Search.compute_rank)
                seed = first_seed + search.started_count
                search.started_count += 1
                running[executor.submit(run_trial, program, search.name, seed)] = search
            if not running:
                return unmutated, searches
            for trial in wait(running, return_when=FIRST_COMPLETED).done:
                running.pop(trial).record_result(*trial.result())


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
    unmutated, searches = run_searches(
        program, arguments.names, arguments.seed, arguments.jobs, deadline
    )

    print(f"{'Mutation':38} Failed  Tried Seconds p-value    Seed  Violation")
    print("\n".join(it.format_row(unmutated) for it in [unmutated, *searches]), end="\n\n")
    survivors = [it.name for it in searches if it.compute_p_value(unmutated) > CAUGHT_P_VALUE]
    caught_count = len(searches) - len(survivors)
    print(f"Caught {caught_count} of {len(searches)} in {time.monotonic() - start:.0f} s")
    for name in survivors:
        print(f"Survived: {name}: {mutations[name].effect}")
    unmutated_failures = sorted([*unmutated.violations, *unmutated.timed_out_seeds])
    if unmutated_failures:
        print(f"These seeds fail without a mutation: {unmutated_failures}")
    return int(bool(unmutated_failures) or 100 * caught_count < REQUIRED_PERCENTAGE * len(searches))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except MutationError as error:
        sys.exit(f"error: {error}")
