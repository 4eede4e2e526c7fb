"""Arrow arrays over existing buffers. ``pyarrow.array`` is avoided because its first call imports pandas."""

from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray


def wrap_values(data_type: pa.DataType, values: NDArray[Any], is_valid: NDArray[np.bool_] | None = None) -> pa.Array:
    bitmap = None if is_valid is None else pa.py_buffer(np.packbits(is_valid, bitorder="little"))
    return pa.Array.from_buffers(data_type, len(values), [bitmap, pa.py_buffer(values)])
