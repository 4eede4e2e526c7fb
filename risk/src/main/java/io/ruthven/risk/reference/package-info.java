/** Resolves the symbols, account names and currency codes of users' files. Any thread may query a filled index. */
@NullMarked
package io.ruthven.risk.reference;

import org.jspecify.annotations.NullMarked;
