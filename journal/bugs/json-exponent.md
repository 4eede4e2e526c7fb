# A JSON exponent beyond 32 bits gave status 500

A model tester of the HTTP API found it: `http-python/json-exponent-internal-error`. Jackson throws `NumberFormatException` for
such a number, and only its own exceptions were caught. It is now status 400, at no cost. `HttpApiTest` sends one.
