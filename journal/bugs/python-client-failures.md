# Four failures of the Python client

Model testers of the Python client and of the risk desk's tools found them.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| `http-python/python-worker-thread-fails` | `ThreadPoolExecutor` refuses work once the main thread has returned | `start_task` uses a plain thread, or the caller's if none can start | `test_works_after_the_main_thread_has_returned` |
| `http-python/python-interrupted-lookup-disables-replica` | A lookup was registered before its thread started, and only that thread removed it | It is registered after the start, and a finished one is replaced | `test_interrupted_lookup_disables_no_replica` |
| `http-python/python-invalid-config-stops-failover` | Each connection loaded the file without a fallback | The last valid configuration stays, with one warning | `test_keeps_the_last_valid_configuration` |
| `risk-desk/python-table-overflows-decimal256` | A profit can need more than 76 digits | That column is exact text, as in Parquet | `test_column_beyond_76_digits_is_exact_text` |

A value from 10^76 to 2^255 raised nothing, but gave an invalid Arrow decimal; it is text too. The cost is one thread start per
prefetched batch of a stream.
