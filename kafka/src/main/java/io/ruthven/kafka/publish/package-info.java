/**
 * Writes bookings and cut notices to a topic. One thread runs the transactions, and the history client's threads encode.
 */
@NullMarked
package io.ruthven.kafka.publish;

import org.jspecify.annotations.NullMarked;
