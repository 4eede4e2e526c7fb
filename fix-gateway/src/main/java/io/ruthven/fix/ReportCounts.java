package io.ruthven.fix;

/**
 * What became of the reports that have a final outcome.
 *
 * @param skipped reports that change no position, such as order acknowledgements and the unused form of a spread
 * @param unbooked reports kept in the {@link GatewayStore}, pending amendments included
 */
public record ReportCounts(long applied, long duplicate, long skipped, long unbooked) {}
