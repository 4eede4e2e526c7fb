package io.ruthven.fix;

/** Which of a spread's reports are booked. Venues report a spread as a summary, as its legs, or as both. */
enum MultilegMode {
    /** Books neither and keeps both as unbooked, because a wrong guess would drop or double the spread. */
    UNSET,
    /** Books each leg report as a fill and skips the summary. */
    LEGS,
    /** Books the summary in the spread's own instrument and skips the leg reports. */
    SUMMARY,
    /** Books the legs listed inside the summary as one atomic group and skips the leg reports. */
    GROUP
}
