/**
 * Assembles a replica from its threads. {@link io.ruthven.server.Replica} runs on any platform; {@link
 * io.ruthven.server.process.ReplicaProcess} gives it real sockets and a real disk.
 */
@NullMarked
package io.ruthven.server;

import org.jspecify.annotations.NullMarked;
