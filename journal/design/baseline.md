# The baseline

Commit `a29d61d03e2935a4195b2e53980d6874629690b7` is the first that runs the main job from start to finish. Later
versions are measured against it.

`bin/ruthven bench`, 60 s and 20 cuts, on an otherwise idle 32-core virtual machine with JDK 17, alternating with
`f14c931`. Every run held 250,000 fills/s with every acknowledgement and cut verified.

| Figure | `a29d61d` | `f14c931` |
| --- | --- | --- |
| Cut, median (ms) | 32.5, 31.0, 32.0 | 29.1, 28.4, 27.7 |
| Cut, slowest (ms) | 39.7, 38.7, 50.6 | 48.5, 54.4, 54.6 |
| Acknowledgement p50 (ms) | 1.26, 1.04, 1.06 | 0.82, 0.85, 0.83 |
| p99 (ms) | 26.0, 4.8, 6.4 | 1.98, 2.18, 2.24 |
| p99.9 (ms) | 208, 10.0, 13.6 | 5.4, 5.6, 6.8 |
| Cores | 3.28, 3.25, 3.24 | 3.38, 3.38, 3.39 |
| Elections | 1, 0, 0 | 0, 0, 0 |

The slowest cut got worse. Render threads now run at low priority, which is the likely cause; it was not isolated.
