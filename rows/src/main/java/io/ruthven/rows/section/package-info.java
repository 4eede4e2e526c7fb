/**
 * Accounts, instruments and marks, stored as the parts of a cut of format 2. A change encodes only its own part again.
 * Sections are immutable, and any thread may read them.
 */
@NullMarked
package io.ruthven.rows.section;

import org.jspecify.annotations.NullMarked;
