/**
 * The learner's copy of the committed log, its choice of a source, and the feed with which any replica serves as one.
 * Nothing here takes part in a quorum. All of it runs on the sequencer.
 */
@NullMarked
package io.ruthven.server.learner;

import org.jspecify.annotations.NullMarked;
