"""Times Ruthven's risk computation and a SciPy version alternately on one generated book."""

import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
from scipy import sparse

BENCHMARK_DIRECTORY = Path(__file__).resolve().parent
ROOT = BENCHMARK_DIRECTORY.parents[1]
WARMUP_COUNT = 3
RUN_COUNT = 10


def load_matrices(directory):
    """Returns exposures (accounts by instruments, sparse) and returns (instruments by scenarios)."""
    with open(directory / "prices.csv") as lines:
        prices = np.loadtxt((line.split(",", 1)[1] for line in lines), delimiter=",", skiprows=1)
    returns = np.ascontiguousarray((prices[1:] / prices[:-1] - 1).T)
    accounts, instruments, quantities = np.fromfile(directory / "rows.bin", dtype=">i4").astype(np.int32).reshape(-1, 3).T
    return sparse.csr_array((quantities * prices[-1][instruments], (accounts, instruments))), returns


def compute_risk(exposures, returns):
    """Returns 99% value at risk and 97.5% expected shortfall of 250 scenarios, for each account and last the firm."""
    profits = exposures @ returns
    results = []
    for vectors in (profits, profits.sum(axis=0, keepdims=True)):
        vectors.partition(6, axis=1)
        worst = np.sort(vectors[:, :7], axis=1)
        results.append(-np.column_stack([worst[:, 2], (worst[:, :6].sum(axis=1) + 0.25 * worst[:, 6]) / 6.25]))
    return np.vstack(results)


def compare_runs(directory):
    class_path = ROOT / "target/launcher/current/*"
    command = ["java", f"@{ROOT}/bin/jvm/batch.options", "-cp", class_path, BENCHMARK_DIRECTORY / "RiskBenchmark.java"]
    with subprocess.Popen([*command, directory], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as java:
        print(java.stdout.readline(), end="")
        exposures, returns = load_matrices(directory)
        timings = []
        for run in range(WARMUP_COUNT + RUN_COUNT):
            print(file=java.stdin, flush=True)
            ruthven_ms = float(java.stdout.readline())
            start = time.perf_counter()
            expected = compute_risk(exposures, returns)
            scipy_ms = (time.perf_counter() - start) * 1000
            print(f"{'warm-up' if run < WARMUP_COUNT else 'run':8} ruthven {ruthven_ms:6.0f} ms  scipy {scipy_ms:6.0f} ms")
            timings.append((ruthven_ms, scipy_ms))
    actual = np.fromfile(directory / "results.bin", dtype=">f8").reshape(-1, 2)
    np.testing.assert_allclose(actual, expected, rtol=0, atol=0.001)
    ruthven_ms, scipy_ms = map(statistics.median, zip(*timings[WARMUP_COUNT:]))
    print(f"median   ruthven {ruthven_ms:6.0f} ms  scipy {scipy_ms:6.0f} ms  ratio {ruthven_ms / scipy_ms:.2f}")
    print(f"{actual.size} figures agree; the largest difference is {np.abs(actual - expected).max():.1e}")


if __name__ == "__main__":
    subprocess.run([ROOT / "bin/ruthven", "--version"], check=True)
    with tempfile.TemporaryDirectory() as temporary_directory:
        compare_runs(Path(temporary_directory))
