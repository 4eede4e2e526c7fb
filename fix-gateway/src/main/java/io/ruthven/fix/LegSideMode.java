package io.ruthven.fix;

/** What LegSide (624) means in the summary of a spread. Venues differ for a spread that was sold. */
enum LegSideMode {
    /** Follows Side B (as defined) and C (opposite), and keeps a sold spread as unbooked. */
    UNSET,
    /** LegSide is the side that was executed. */
    EXECUTED,
    /** LegSide belongs to the spread's definition, so a sale or Side C reverses it. */
    DEFINED
}
