/**
 * The {@code kafka} commands. They name no class of Kafka's, because {@code ruthven --help} loads them without its jars.
 */
@NullMarked
package io.ruthven.cli.kafka;

import org.jspecify.annotations.NullMarked;
