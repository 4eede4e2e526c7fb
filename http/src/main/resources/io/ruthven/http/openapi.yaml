openapi: 3.1.0
info:
  title: Ruthven
  version: "1"
  description: Every replica serves this API. Exact numbers are strings. Unknown parameters and fields are refused.
security:
  - bearerToken: []
  - basicToken: []
  - certificate: []
paths:
  /health:
    get:
      summary: Succeeds while the replica's sequencer runs
      responses:
        "200": {$ref: "#/components/responses/Health"}
        default: {$ref: "#/components/responses/Error"}
  /ready:
    get:
      summary: Succeeds while the replica is active, knows a leader and is less than 1 s behind it
      responses:
        "200": {$ref: "#/components/responses/Health"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      summary: Prometheus metrics of this replica
      responses:
        "200":
          description: The text exposition format
          content: {text/plain: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      summary: The status of every replica, as seen from this one
      responses:
        "200":
          description: The status
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/activity:
    get:
      summary: This replica's rate and latency, by second, for the last 10 minutes
      responses:
        "200":
          description: The samples, oldest first
          content: {application/json: {schema: {$ref: "#/components/schemas/Activity"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/leader-activity:
    get:
      summary: The same for the leader, which alone measures latency and counts rejections
      responses:
        "200":
          description: The samples, oldest first
          content: {application/json: {schema: {$ref: "#/components/schemas/Activity"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sources:
    get:
      summary: The fill count and last fill of each source on each open trade date
      parameters:
        - $ref: "#/components/parameters/ClusterId"
      responses:
        "200":
          description: The sources
          content: {application/json: {schema: {$ref: "#/components/schemas/Sources"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/account:
    get:
      summary: Up to 1,000 rows of an account, with symbols and currencies
      parameters:
        - {name: account, in: query, required: true, description: An ID or a name., schema: {type: string}}
        - {name: offset, in: query, description: The number of rows to skip., schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: The account. An undefined one gets 404 instead.
          content: {application/json: {schema: {$ref: "#/components/schemas/Account"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/positions:
    get:
      summary: The matching rows at one log position, which includes every earlier acknowledgement
      parameters:
        - {name: account_name, in: query, description: Replaces account_id., schema: {type: string}}
        - {name: desk, in: query, description: Replaces the account. A read without an account needs the reader role., schema: {type: string}}
        - {name: symbol, in: query, description: Replaces instrument_id., schema: {type: string}}
        - {name: account_id, in: query, schema: {$ref: "#/components/schemas/Id"}}
        - {name: instrument_id, in: query, schema: {$ref: "#/components/schemas/Id"}}
        - $ref: "#/components/parameters/ClusterId"
        - $ref: "#/components/parameters/MinPosition"
        - $ref: "#/components/parameters/MinTerm"
      responses:
        "200":
          description: The rows, in key order. An undefined account, desk or instrument gets 404 instead.
          content: {application/json: {schema: {$ref: "#/components/schemas/Positions"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/changes:
    get:
      summary: The next batch of the change stream
      description: At the end of the log, it waits up to 100 ms for a commit. Repeat it with Ruthven-Position as `after`.
      parameters:
        - {name: after, in: query, required: true, description: Exclusive., schema: {type: integer, minimum: 0}}
        - {name: until, in: query, description: Inclusive and above `after`., schema: {type: integer}}
        - {name: reference, in: query, description: Adds reference data and marks., schema: {type: boolean, default: false}}
        - {name: account_name, in: query, description: Replaces account_id., schema: {type: string}}
        - {name: symbol, in: query, description: Replaces instrument_id., schema: {type: string}}
        - {name: account_id, in: query, schema: {$ref: "#/components/schemas/Id"}}
        - {name: instrument_id, in: query, schema: {$ref: "#/components/schemas/Id"}}
        - $ref: "#/components/parameters/ClusterId"
        - $ref: "#/components/parameters/MinPosition"
        - $ref: "#/components/parameters/MinTerm"
      responses:
        "200":
          description: One JSON line per position with selected changes, possibly none. Deleted history gets 404 instead.
          headers:
            Ruthven-Position: {description: The body has every selected change up to it., schema: {type: integer}}
            Ruthven-Account-Id: {description: The selected account. Send it as account_id in later requests., schema: {type: integer}}
            Ruthven-Instrument-Id: {description: The selected instrument. Send it as instrument_id in later requests., schema: {type: integer}}
            Ruthven-History-Token: {description: "CLUSTER_ID:POSITION:TERM", schema: {type: string}}
          content: {application/x-ndjson: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/fills:
    post:
      summary: Submits fills, cancels and corrections, which apply in order
      description: After status 503 or no response, the outcome is unknown; send the same request again.
      parameters:
        - {name: client_id, in: query, description: New for each start of the client., schema: {type: string}}
        - name: sequence
          in: query
          description: With client_id; higher for each new request. A retry then applies no fill after a later one.
          schema: {$ref: "#/components/schemas/Count"}
        - $ref: "#/components/parameters/ClusterId"
        - $ref: "#/components/parameters/MinPosition"
        - $ref: "#/components/parameters/MinTerm"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [fills]
              additionalProperties: false
              properties:
                fills: {type: array, minItems: 1, maxItems: 1024, items: {$ref: "#/components/schemas/Fill"}}
      responses:
        "200":
          description: One result per fill; the members of a group share theirs
          content: {application/json: {schema: {$ref: "#/components/schemas/Results"}}}
        "307": {$ref: "#/components/responses/NotLeader"}
        default: {$ref: "#/components/responses/Error"}
  /v1/marks:
    parameters:
      - $ref: "#/components/parameters/ClusterId"
      - $ref: "#/components/parameters/MinPosition"
      - $ref: "#/components/parameters/MinTerm"
    get:
      summary: The live marks, in the units of the quantities
      responses:
        "200":
          description: What a cut at position would have
          content:
            application/json:
              schema:
                type: object
                properties:
                  position: {type: integer}
                  term: {type: integer}
                  first_position: {type: integer, description: The marks have been the same since this position.}
                  marks_version: {type: string, description: Empty if there are no marks.}
                  as_of: {type: [string, "null"], format: date-time}
                  exchange_rates: {type: array, items: {type: object}}
                  marks: {type: array, items: {type: object}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Loads an immutable version of marks. For market data feeds and administrators
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [marks_version, as_of]
              properties:
                marks_version: {type: string}
                base: {type: string, description: Supplies the marks and rates that this version omits.}
                as_of: {type: string, description: A time with an offset or the word now.}
                marks:
                  type: array
                  items:
                    type: object
                    additionalProperties: false
                    required: [mark]
                    properties:
                      instrument_id: {$ref: "#/components/schemas/Id"}
                      symbol: {type: string, description: Replaces instrument_id.}
                      mark: {type: [string, number]}
                exchange_rates:
                  type: array
                  maxItems: 100
                  items:
                    type: object
                    additionalProperties: false
                    required: [from_currency, to_currency, rate]
                    properties:
                      from_currency: {type: string}
                      to_currency: {type: string}
                      rate: {type: [string, number]}
      responses:
        "200":
          description: One result for the version
          content: {application/json: {schema: {$ref: "#/components/schemas/Results"}}}
        "307": {$ref: "#/components/responses/NotLeader"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{kind}:
    post:
      summary: Submits the rows of a columnar table, which apply in order. docs/http-api.md has the format
      parameters:
        - {name: kind, in: path, required: true, schema: {enum: [fills, accounts, instruments, attributes]}}
        - {name: client_id, in: query, description: As for /v1/fills., schema: {type: string}}
        - {name: sequence, in: query, description: As for /v1/fills., schema: {type: integer}}
        - {name: attempt, in: query, description: Higher in every transmission of the client., schema: {type: integer, minimum: 1}}
        - {name: dry_run, in: query, description: 1 applies nothing and returns the encoded commands if it can., schema: {enum: [0, 1]}}
        - {name: first_row, in: query, description: The number of the first row in error messages., schema: {type: integer}}
        - $ref: "#/components/parameters/ClusterId"
        - $ref: "#/components/parameters/MinPosition"
        - $ref: "#/components/parameters/MinTerm"
      requestBody: {required: true, content: {application/vnd.ruthven.table: {}, application/vnd.ruthven.commands: {}}}
      responses:
        "200":
          description: Per row, the index of its outcome, and its position or 0
          content:
            application/vnd.ruthven.commands: {}
            application/json:
              schema:
                type: object
                properties:
                  cluster_id: {$ref: "#/components/schemas/ClusterId"}
                  position: {type: integer}
                  term: {type: integer}
                  outcomes: {type: array, items: {properties: {status: {type: string}, reason: {type: string}}}}
                  outcome_indexes: {type: array, items: {type: integer}}
                  positions: {type: array, items: {type: integer}}
        "307": {$ref: "#/components/responses/NotLeader"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/marks:
    post:
      summary: Does POST /v1/marks for a table of marks that is followed by a table of exchange rates
      parameters:
        - {name: marks_version, in: query, required: true, schema: {type: string}}
        - {name: as_of, in: query, required: true, schema: {type: string}}
        - {name: base, in: query, schema: {type: string}}
        - $ref: "#/components/parameters/ClusterId"
        - $ref: "#/components/parameters/MinPosition"
        - $ref: "#/components/parameters/MinTerm"
      requestBody: {required: true, content: {application/vnd.ruthven.table: {}}}
      responses:
        "200":
          description: One result
          content: {application/json: {schema: {$ref: "#/components/schemas/Results"}}}
        "307": {$ref: "#/components/responses/NotLeader"}
        default: {$ref: "#/components/responses/Error"}
  /v1/attributes:
    post:
      summary: Changes the stated attributes of existing accounts and instruments. For administrators
      parameters:
        - $ref: "#/components/parameters/ClusterId"
        - $ref: "#/components/parameters/MinPosition"
        - $ref: "#/components/parameters/MinTerm"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [entries]
              properties:
                entries:
                  type: array
                  minItems: 1
                  maxItems: 1000
                  items:
                    type: object
                    additionalProperties: false
                    required: [attributes]
                    description: Has either account_id or instrument_id.
                    properties:
                      account_id: {type: integer, minimum: 1}
                      instrument_id: {type: integer, minimum: 1}
                      attributes: {type: object, description: A string for each name. An empty string or null removes the attribute.}
      responses:
        "200":
          description: One result for each entry
          content: {application/json: {schema: {$ref: "#/components/schemas/Results"}}}
        "307": {$ref: "#/components/responses/NotLeader"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cuts:
    get:
      summary: The retained cuts, newest first
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - {name: max_position, in: query, description: Omits later cuts., schema: {type: integer, minimum: 0}}
        - $ref: "#/components/parameters/MinPosition"
        - $ref: "#/components/parameters/MinTerm"
        - $ref: "#/components/parameters/ClusterId"
      responses:
        "200":
          description: The cuts
          content: {application/json: {schema: {$ref: "#/components/schemas/Cuts"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Takes a cut and waits until two replicas agree on its checksum
      parameters:
        - {name: Ruthven-Max-Cut-Format, in: header, schema: {type: integer, enum: [1, 2]}, description: The highest format that the client reads.}
        - $ref: "#/components/parameters/ClusterId"
        - $ref: "#/components/parameters/MinPosition"
        - $ref: "#/components/parameters/MinTerm"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                request_id: {type: string, description: A repeated ID returns the same cut. Random by default.}
                marks_version: {type: string, description: The latest by default.}
                at_position: {type: integer, description: Takes a past cut. Excludes marks_version and at_time.}
                at_time: {type: string, format: date-time, description: Takes a past cut at this time.}
                cut_format: {type: integer, enum: [1, 2], description: "By default 2 if the cluster has shard servers or attributes, or with Ruthven-Max-Cut-Format, and otherwise 1. A past cut keeps the format that its position has."}
      responses:
        "200":
          description: The confirmed cut
          headers:
            Ruthven-Leader-Id: {description: Download from another replica if possible, schema: {type: integer}}
          content: {application/json: {schema: {$ref: "#/components/schemas/CreatedCut"}}}
        "307": {$ref: "#/components/responses/NotLeader"}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots:
    post:
      summary: Places a cut of format 2 and returns the summaries on which two voters and two copies agree
      parameters:
        - $ref: "#/components/parameters/ClusterId"
        - $ref: "#/components/parameters/MinPosition"
        - $ref: "#/components/parameters/MinTerm"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                request_id: {type: string, description: A repeated ID returns the same cut. Random by default.}
                marks_version: {type: string, description: The latest by default.}
                slices: {type: string, description: A range such as 0-63. All by default.}
      responses:
        "200":
          description: What a live book compares its slices with
          content:
            application/json:
              schema:
                type: object
                properties:
                  cluster_id: {type: string, format: uuid}
                  position: {type: integer}
                  term: {type: integer}
                  request_id: {type: string}
                  time: {type: string, format: date-time}
                  marks_version: {type: string}
                  receipt: {type: string, description: The bytes of docs/snapshots.md in hexadecimal.}
        "307": {$ref: "#/components/responses/NotLeader"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cuts/{position}:
    get:
      summary: Downloads the canonical cut file
      parameters:
        - {name: position, in: path, required: true, schema: {$ref: "#/components/schemas/Count"}}
        - {name: slices, in: query, description: "One slice or a range, such as 0-63; by default all", schema: {type: string}}
        - $ref: "#/components/parameters/ClusterId"
        - $ref: "#/components/parameters/MinPosition"
        - $ref: "#/components/parameters/MinTerm"
      responses:
        "200":
          description: The file. After a failure the connection closes before the last byte or chunk.
          headers:
            Ruthven-History-Token: {description: "CLUSTER_ID:POSITION:TERM, at or after the cut", schema: {type: string}}
            ETag: {description: The quoted root checksum, schema: {type: string}}
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    bearerToken: {type: http, scheme: bearer, description: Only on a loopback cluster without TLS.}
    basicToken: {type: http, scheme: basic, description: The same token as the password; the user name is ignored.}
    certificate: {type: mutualTLS}
  parameters:
    ClusterId:
      name: cluster_id
      in: query
      description: A replica of another cluster answers wrong_cluster.
      schema: {$ref: "#/components/schemas/ClusterId"}
    MinPosition:
      name: min_position
      in: query
      description: The highest log position that the client has seen.
      schema: {$ref: "#/components/schemas/Count"}
    MinTerm:
      name: min_term
      in: query
      description: The term that came with min_position. A cluster that lost that entry answers history_conflict.
      schema: {$ref: "#/components/schemas/Count"}
  responses:
    Health:
      description: The replica's role. Only /ready has the other properties.
      content:
        application/json:
          schema:
            type: object
            properties:
              role: {type: string}
              accepts_fills: {type: boolean}
              reason: {type: [string, "null"]}
              safe_to_stop: {type: boolean}
    NotLeader:
      description: Nothing was submitted. Repeat the request at the leader.
      headers:
        Location: {schema: {type: string, format: uri}}
    Error:
      description: A failure. Only status 503 is retryable.
      content:
        application/json:
          schema: {type: object, properties: {error: {type: string}, message: {type: string}}}
  schemas:
    Id: {type: integer, format: int32, minimum: 1}
    Count: {type: integer, format: int64, minimum: 0}
    ClusterId: {type: string, format: uuid}
    Decimal: {type: string, examples: ["-187.25"]}
    Status:
      type: object
      properties:
        cluster_id: {type: [string, "null"], format: uuid}
        replica_id: {type: integer}
        leader: {type: [integer, "null"]}
        accepts_fills: {type: [boolean, "null"]}
        reason: {enum: [not_bootstrapped, no_quorum, no_leader, leader_replaying, disk_full, memory_full, null]}
        action: {type: [string, "null"]}
        replicas:
          type: array
          items:
            type: object
            properties:
              id: {type: integer}
              is_shard_server: {type: boolean}
              url: {type: [string, "null"]}
              role: {enum: [leader, follower, candidate, recovering, replaying, learner, shard, unreachable]}
              term: {type: [integer, "null"]}
              applied_position: {type: [integer, "null"]}
              lag: {type: [integer, "null"]}
              condition:
                enum: [healthy, slow_disk, slow_cpu, slow_link, lagging, disk_full, memory_full, catching_up, unreachable, null]
              safe_to_stop: {type: [boolean, "null"]}
              safe_to_replace: {type: [boolean, "null"]}
              detail: {type: string}
    Activity:
      type: object
      properties:
        leader: {type: integer, description: Only from /v1/leader-activity.}
        samples:
          type: array
          items:
            type: object
            properties:
              time: {type: string, format: date-time}
              commands_per_second: {type: [integer, "null"], description: Null while the replica catches up.}
              rejections_per_second: {type: integer, description: Includes conflicts. 0 except on the leader.}
              median_ack_ms: {type: [number, "null"]}
              p99_ack_ms: {type: [number, "null"]}
    Sources:
      type: object
      properties:
        cluster_id: {$ref: "#/components/schemas/ClusterId"}
        position: {$ref: "#/components/schemas/Count"}
        time: {type: string, format: date-time}
        sources:
          type: array
          items:
            type: object
            properties:
              trade_date: {type: string, format: date}
              source: {type: integer, description: 0 for back-office bookings.}
              fill_count: {$ref: "#/components/schemas/Count"}
              last_position: {$ref: "#/components/schemas/Count"}
              last_fill_time: {type: string, format: date-time}
    Account:
      type: object
      properties:
        account_id: {$ref: "#/components/schemas/Id"}
        account_name: {type: string}
        desk: {type: string}
        position: {$ref: "#/components/schemas/Count"}
        row_count: {$ref: "#/components/schemas/Count"}
        rows:
          type: array
          items:
            type: object
            properties:
              instrument_id: {$ref: "#/components/schemas/Id"}
              symbol: {type: [string, "null"]}
              currency: {type: [string, "null"]}
              quantity: {$ref: "#/components/schemas/Decimal"}
              cash: {$ref: "#/components/schemas/Decimal"}
    Positions:
      type: object
      properties:
        cluster_id: {$ref: "#/components/schemas/ClusterId"}
        position: {$ref: "#/components/schemas/Count"}
        term: {$ref: "#/components/schemas/Count"}
        rows:
          type: array
          items:
            type: object
            properties:
              account_id: {$ref: "#/components/schemas/Id"}
              instrument_id: {$ref: "#/components/schemas/Id"}
              account_name: {type: string, description: Only in a read without an account.}
              symbol: {type: string, description: Only in a read without an account.}
              quantity: {$ref: "#/components/schemas/Decimal"}
              cash: {$ref: "#/components/schemas/Decimal"}
    Fill:
      type: object
      description: Every action but cancel requires account_id, instrument_id, quantity and price. The other column names of `load fills` work too.
      required: [trade_date, source, fill_id]
      properties:
        trade_date: {type: string, format: date}
        source: {type: integer, minimum: 1, maximum: 65535}
        fill_id: {type: string, minLength: 1, maxLength: 64}
        account_id: {$ref: "#/components/schemas/Id"}
        instrument_id: {$ref: "#/components/schemas/Id"}
        quantity: {$ref: "#/components/schemas/Decimal"}
        price: {$ref: "#/components/schemas/Decimal"}
        account_name: {type: string, description: Replaces account_id.}
        symbol: {type: string, description: Replaces instrument_id.}
        side: {type: string, examples: [buy, sell], description: Gives quantity its sign.}
        currency: {type: string, description: Must be the instrument's.}
        multiplier: {$ref: "#/components/schemas/Decimal"}
        execution_time: {type: string, format: date-time}
        action: {enum: [new, cancel, correct], default: new}
        original_fill_id: {type: string, description: Required by cancel and correct.}
        original_trade_date: {type: string, format: date, description: trade_date by default.}
        group_id: {type: string, description: Consecutive fills with one group_id apply atomically.}
    Results:
      type: object
      properties:
        cluster_id: {$ref: "#/components/schemas/ClusterId"}
        position: {$ref: "#/components/schemas/Count"}
        term: {$ref: "#/components/schemas/Count"}
        results:
          type: array
          items:
            type: object
            properties:
              status: {enum: [applied, duplicate, conflict, rejected, unknown]}
              position: {type: [integer, "null"]}
              reason: {type: string}
    Cuts:
      type: object
      properties:
        cluster_id: {$ref: "#/components/schemas/ClusterId"}
        position: {$ref: "#/components/schemas/Count"}
        term: {type: integer}
        retained_count: {$ref: "#/components/schemas/Count"}
        cuts:
          type: array
          items:
            type: object
            properties:
              position: {$ref: "#/components/schemas/Count"}
              request_id: {type: string}
              time: {type: string, format: date-time}
              marks_version: {type: string}
              pinned: {type: boolean}
              row_count: {$ref: "#/components/schemas/Count"}
              checksum: {type: string, description: Empty until confirmed.}
    CreatedCut:
      type: object
      properties:
        cluster_id: {$ref: "#/components/schemas/ClusterId"}
        position: {$ref: "#/components/schemas/Count"}
        request_id: {type: string}
        row_count: {$ref: "#/components/schemas/Count"}
        checksum: {type: string}
        byte_count: {type: [integer, "null"], description: Null for a cut of format 2}
