"""Output files with the guarantees of the command line's."""

import os
import re
import stat
from pathlib import Path
from uuid import uuid4


def write_file(target: Path, data: bytes) -> None:
    """Replaces ``target`` atomically. Its contents and its name are durable on return."""
    if re.match(r"[A-Za-z][A-Za-z0-9+.-]+:/", target.as_posix()):
        raise ValueError(f"{target} is a URL, but a local path is required")
    if target.is_symlink() or (target.exists() and not target.is_file()):
        raise FileExistsError(f"{target} is a symbolic link or otherwise not a regular file")
    _create_directories(target.parent)
    mode = _select_mode(target.parent, private_mode=0o600, shared_mode=0o640)
    temporary = target.with_name(f".{uuid4()}.tmp")
    try:
        with open(temporary, "xb", opener=lambda path, flags: os.open(path, flags, mode)) as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        temporary.replace(target)
    finally:
        temporary.unlink(missing_ok=True)
    _sync_directory(target.parent)


def _create_directories(directory: Path) -> None:
    if not directory.is_dir():
        _create_directories(directory.parent)
        directory.mkdir(_select_mode(directory.parent, private_mode=0o700, shared_mode=0o750), exist_ok=True)
        _sync_directory(directory.parent)


def _select_mode(parent: Path, *, private_mode: int, shared_mode: int) -> int:
    return shared_mode if parent.stat().st_mode & stat.S_ISGID else private_mode


def _sync_directory(directory: Path) -> None:
    """Does nothing on Windows, which cannot open a directory."""
    if os.name == "posix":
        descriptor = os.open(directory, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
