/** The commands that read positions and pending amendments. They block the main thread. */
@NullMarked
package io.ruthven.cli.query;

import org.jspecify.annotations.NullMarked;
