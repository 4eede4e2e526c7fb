/** Fills as JSON, for HTTP requests and Kafka records alike. An object belongs to one thread at a time. */
@NullMarked
package io.ruthven.csv.json;

import org.jspecify.annotations.NullMarked;
