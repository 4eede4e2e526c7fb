/**
 * Keeps the copies that redundant gateways deliver away from the sequencer and the log; see
 * journal/design/session-copies.md. Each session loop owns one {@link io.ruthven.server.copy.CopyFilter}, and all share
 * one {@link io.ruthven.server.copy.CopyTable} with the sequencer.
 */
@NullMarked
package io.ruthven.server.copy;

import org.jspecify.annotations.NullMarked;
