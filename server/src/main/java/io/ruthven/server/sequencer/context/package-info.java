/** What a sequencer is built from, and how other threads observe it. */
@NullMarked
package io.ruthven.server.sequencer.context;

import org.jspecify.annotations.NullMarked;
