/**
 * Books the fills of a topic. One thread polls, submits and commits. The common pool parses, and results arrive on the
 * client's event loop.
 */
@NullMarked
package io.ruthven.kafka.consume;

import org.jspecify.annotations.NullMarked;
