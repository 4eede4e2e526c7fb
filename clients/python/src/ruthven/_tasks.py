"""Background calls. An executor of ``concurrent.futures`` refuses them once the main thread has returned."""

from collections.abc import Callable
from concurrent.futures import Future
from threading import Thread
from typing import TypeVar

_Result = TypeVar("_Result")


def start_task(function: Callable[..., _Result], *arguments: object) -> Future[_Result]:
    """Calls ``function`` on a new thread, or on this one if the interpreter cannot start another."""
    future: Future[_Result] = Future()

    def run_task() -> None:
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)

    try:
        Thread(target=run_task, name="ruthven-task", daemon=True).start()
    except RuntimeError:
        # An interrupt of ``start`` can raise this too, after the thread has started, so the result needs a new future.
        completed: Future[_Result] = Future()
        completed.set_result(function(*arguments))
        return completed
    return future
