package io.ruthven.client.cut;

/**
 * How much of a cut has arrived. The count decreases if a part proves damaged and is fetched again.
 *
 * @param position the log position of the cut
 * @param receivedPartCount the parts that have arrived
 * @param totalPartCount all parts of the cut, or 0 until its header has arrived
 */
public record DownloadProgress(long position, int receivedPartCount, int totalPartCount) {}
