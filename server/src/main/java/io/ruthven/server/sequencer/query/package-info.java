/** Answers reads of the applied state. The sequencer fixes the position, and workers encode large answers. */
@NullMarked
package io.ruthven.server.sequencer.query;

import org.jspecify.annotations.NullMarked;
