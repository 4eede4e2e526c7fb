/** The benchmark of corporate actions on millions of holders. It has a book and a verification of its own. */
@NullMarked
package io.ruthven.loadgen.action;

import org.jspecify.annotations.NullMarked;
