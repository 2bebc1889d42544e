"""Definitions that record.py and operation_workload.py share."""

from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import TypeVar

from primitives import SigningKey

Item = TypeVar("Item")
Result = TypeVar("Result")


@dataclass
class Account:
    id: str
    key: SigningKey
    nonces: Iterator[int]
    key_pair: tuple[SigningKey, ...] = ()  # The keys between which a rotating account alternates.


def map_concurrently(function: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
    with ThreadPoolExecutor(48) as executor:
        return list(executor.map(function, items))
