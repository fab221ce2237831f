"""Builds one simulation program that contains every mutation behind a run-time switch."""

import os
import subprocess
import tomllib
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# Names the one mutation that a process enables. Only the copied source reads it.
SWITCH_VARIABLE = "BARROW_MUTATION"
SOURCE_PATTERNS = ["Cargo.*", "crates/**/*", "testing/**/*"]


class MutationError(Exception):
    pass


@dataclass(frozen=True)
class Mutation:
    name: str
    effect: str
    source: str
    file: str
    old: str
    new: str
    context: str = ""

    def find_offset(self, text: str) -> int:
        context = self.context or self.old
        for part, whole, location in [(context, text, self.file), (self.old, context, "context")]:
            if (count := whole.count(part)) != 1:
                raise MutationError(
                    f"{self.name}: {part!r} occurs {count} times in {location}, expected once"
                )
        return text.index(context) + context.index(self.old)

    def format_switch(self) -> str:
        is_enabled = (
            "{ static IS_ENABLED: std::sync::LazyLock<bool> = std::sync::LazyLock::new("
            f'|| std::env::var("{SWITCH_VARIABLE}").is_ok_and(|name| name == "{self.name}")); '
            "*IS_ENABLED }"
        )
        switch = f"if !{is_enabled} {{ {self.old} }} else {{ {self.new} }}"
        return f"{switch};" if self.old.endswith(";") else f"({switch})"


def load_mutations() -> list[Mutation]:
    tables = tomllib.loads(Path(__file__).with_name("mutations.toml").read_text())
    return [Mutation(name, **table) for name, table in tables.items()]


def insert_switches(mutations: list[Mutation]) -> dict[Path, str]:
    """Returns the new text of each file that has a mutation."""
    texts = {}
    for file in {mutation.file for mutation in mutations}:
        text = (ROOT / file).read_text()
        offsets = {it: it.find_offset(text) for it in mutations if it.file == file}
        next_start = len(text)
        for mutation, start in sorted(offsets.items(), key=lambda item: -item[1]):
            end = start + len(mutation.old)
            if end > next_start:
                raise MutationError(f"{mutation.name} overlaps another mutation in {file}")
            text, next_start = text[:start] + mutation.format_switch() + text[end:], start
        texts[Path(file)] = f"#![allow(warnings)] {text}"
    return texts


def list_source_files(root: Path) -> set[Path]:
    paths = (path for pattern in SOURCE_PATTERNS for path in root.glob(pattern))
    return {path.relative_to(root) for path in paths if path.is_file()}


def build_program(texts: dict[Path, str], job_count: int) -> Path:
    """Builds a copy of the workspace in which `texts` replace their files."""
    directory = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "mutations"
    source, paths = directory / "source", list_source_files(ROOT)
    for path in list_source_files(source) - paths:
        (source / path).unlink()
    for path in paths:
        content = texts[path].encode() if path in texts else (ROOT / path).read_bytes()
        copy = source / path
        # Cargo rebuilds a file whose modification time has changed.
        if not copy.exists() or copy.read_bytes() != content:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(content)
    command = ["cargo", "build", "--locked", "--quiet", f"--jobs={job_count}"]
    command += ["--profile=simulation", "--package=barrow-simulation"]
    command += [f"--manifest-path={source}/Cargo.toml", f"--target-dir={directory}/build"]
    if subprocess.run(command, cwd=ROOT, check=False).returncode != 0:
        raise MutationError(f"the build in {source} failed")
    return directory / "build/simulation/barrow-simulation"
