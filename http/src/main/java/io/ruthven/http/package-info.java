/**
 * The HTTP API, metrics and status page of a replica; see docs/http-api.md. Each request runs on a thread of the HTTP
 * server and reaches the replica through an in-process session, so roles and read barriers are those of the TCP API.
 */
@NullMarked
package io.ruthven.http;

import org.jspecify.annotations.NullMarked;
