/** The commands {@code cut} and {@code reconcile}. They run on the main thread. */
@NullMarked
package io.ruthven.cli.cut;

import org.jspecify.annotations.NullMarked;
