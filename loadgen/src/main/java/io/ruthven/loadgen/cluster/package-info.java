/** Connects the generator to a Ruthven cluster through the public client. */
@NullMarked
package io.ruthven.loadgen.cluster;

import org.jspecify.annotations.NullMarked;
