"""A resident program's frames share memory only while the program cannot tell."""

import io
import random
import tracemalloc

import numpy

from butterfly.program import _FrameMemory

SIZES = [5000, 5000, 5000, 4999, 70_000, 0, 1, 1, 2, 300_000, 20, 5000]


def test_each_frame_equals_and_hashes_as_its_bytes_do() -> None:
    memory = _FrameMemory()
    for size in SIZES:
        frame = random.randbytes(size)
        assert memory.read(io.BytesIO(frame + b"next"), size) in {frame}
    assert memory.read(io.BytesIO(b"short"), 4000) == b"short"


def test_a_frame_that_is_kept_in_any_form_stays_as_it_was() -> None:
    for keep in (bytes, memoryview, lambda data: numpy.frombuffer(data, "u1")):
        memory, frames = _FrameMemory(), [random.randbytes(size) for size in SIZES]
        kept = [keep(memory.read(io.BytesIO(frame + b"next"), len(frame))) for frame in frames]
        assert [bytes(each) for each in kept] == frames


def test_a_frame_that_was_let_go_gives_its_memory_to_the_next() -> None:
    class OnlyInPlace(io.BytesIO):
        read = None

    size, memory = 1_000_000, _FrameMemory()
    first, second = io.BytesIO(bytes(2 * size)), OnlyInPlace(b"x" * 2 * size)
    tracemalloc.start()
    try:
        memory.read(first, size)
        frame = memory.read(second, size - 1)
        assert tracemalloc.get_traced_memory()[1] < 1.5 * size
    finally:
        tracemalloc.stop()
    assert frame == b"x" * (size - 1)
