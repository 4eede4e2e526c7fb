/**
 * The record of what clients sent and received, and its checker, which runs after the workload has stopped. This package
 * is written from docs/ and depends on the JDK only, so it cannot inherit a bug from the product.
 */
@NullMarked
package io.ruthven.faults.check;

import org.jspecify.annotations.NullMarked;
