/** Resolves the symbols, account names and currency codes of users' files. An instance belongs to one thread. */
@NullMarked
package io.ruthven.risk.reference;

import org.jspecify.annotations.NullMarked;
