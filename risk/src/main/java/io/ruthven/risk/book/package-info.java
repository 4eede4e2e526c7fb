/** The instruments and accounts of a cut as arrays, decoded once for as long as their parts stay the same. Thread-safe. */
@NullMarked
package io.ruthven.risk.book;

import org.jspecify.annotations.NullMarked;
