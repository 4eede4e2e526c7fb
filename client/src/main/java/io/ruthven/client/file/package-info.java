/** Atomic creation of output files. Every call blocks on disk I/O, so none may run on an event loop. */
@NullMarked
package io.ruthven.client.file;

import org.jspecify.annotations.NullMarked;
