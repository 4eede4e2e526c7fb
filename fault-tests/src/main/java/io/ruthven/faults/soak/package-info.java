/** Years of accelerated trade dates on replica processes. One thread drives them. */
@NullMarked
package io.ruthven.faults.soak;

import org.jspecify.annotations.NullMarked;
