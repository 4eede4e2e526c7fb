/** The commands that run a replica and administer the cluster. They block the main thread. */
@NullMarked
package io.ruthven.cli.cluster;

import org.jspecify.annotations.NullMarked;
