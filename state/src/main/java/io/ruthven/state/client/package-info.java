/**
 * What the log has decided for each client, so that a resent command is never evaluated twice. The sequencer owns it.
 */
@NullMarked
package io.ruthven.state.client;

import org.jspecify.annotations.NullMarked;
