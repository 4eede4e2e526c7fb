/** The CSV form of the fill history, which exports, extracts and archives share. */
@NullMarked
package io.ruthven.eod.history;

import org.jspecify.annotations.NullMarked;
