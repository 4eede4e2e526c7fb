/**
 * What both Kafka connectors share: client settings, retries, and the progress that they store as committed offsets.
 */
@NullMarked
package io.ruthven.kafka;

import org.jspecify.annotations.NullMarked;
