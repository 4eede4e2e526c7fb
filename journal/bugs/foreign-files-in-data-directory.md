# A subdirectory stopped a start, and an unreadable backup was silent

Model testers of the operator's tools found both.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A replica with a non-empty subdirectory in `scratch/` or `installation/` exits at each start | It deleted every listed name as a file | It deletes only regular files in `scratch/`, and only numbered markers in `installation/` |
| A `repair-source` that the replica may not read changes nothing, with no message | A failed `stat` counted as an absent file, and a failed `open` was logged at DEBUG | The replica opens the file, logs each failure once as an error, and shows it in `status` for a hot file |

Test: `ForeignFilesTest`. No cost.
