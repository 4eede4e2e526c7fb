package io.ruthven.benchmarks.aeron;

import io.aeron.archive.Archive;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ClusteredMediaDriver;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.driver.MediaDriver;
import io.ruthven.server.process.DiskCpuTuner;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.agrona.concurrent.YieldingIdleStrategy;

/** One cluster member. Arguments: member ID, hosts and data directory. It runs until its standard input closes. */
public final class AeronReplica {

    static final String PIN_RECORDER_PROPERTY = "peer.pin.recorder";
    static final String PIN_RECORDER_DESCRIPTION =
            "Run the archive's recorder on the CPU of the disk's interrupts, as pin_log_writer does for Ruthven.";

    /** Linux truncates a thread's name to 15 characters. */
    private static final String RECORDER_THREAD_NAME = "archive-recorde";

    private AeronReplica() {}

    public static void main(String[] arguments) throws IOException {
        int memberId = Integer.parseInt(arguments[0]);
        Endpoints endpoints = new Endpoints(List.of(arguments[1].split(",")));
        Path dataDirectory = Path.of(arguments[2]);
        String wildcardChannel = endpoints.formatWildcardChannel(memberId);
        boolean pinsRecorder = Boolean.getBoolean(PIN_RECORDER_PROPERTY);
        if (pinsRecorder) {
            // The recorders of one machine share that CPU, and keep it from halting.
            System.setProperty("aeron.archive.recorder.idle.strategy", YieldingIdleStrategy.class.getName());
        }
        ClusteredMediaDriver.launch(
                new MediaDriver.Context()
                        .receiverWildcardPortRange(Endpoints.formatWildcardPortRange(memberId))
                        .errorHandler(Throwable::printStackTrace),
                new Archive.Context()
                        .archiveDir(dataDirectory.resolve("archive").toFile())
                        .controlChannel(endpoints.formatArchiveChannel(memberId))
                        .replicationChannel(wildcardChannel)
                        .archiveClientContext(new AeronArchive.Context().controlResponseChannel(wildcardChannel))
                        .errorHandler(Throwable::printStackTrace),
                new ConsensusModule.Context()
                        .clusterMemberId(memberId)
                        .clusterMembers(endpoints.formatMembers())
                        .clusterDir(dataDirectory.resolve("cluster").toFile())
                        .ingressChannel(Endpoints.INGRESS_CHANNEL)
                        .replicationChannel(wildcardChannel)
                        .maxConcurrentSessions(400)
                        .errorHandler(Throwable::printStackTrace));
        ClusteredServiceContainer.launch(new ClusteredServiceContainer.Context()
                .clusterDir(dataDirectory.resolve("cluster").toFile())
                .clusteredService(new PositionService(
                        new InetSocketAddress(endpoints.hosts().get(memberId), CutServer.BASE_PORT + memberId)))
                .errorHandler(Throwable::printStackTrace));

        if (pinsRecorder) {
            DiskCpuTuner.pinThreads(dataDirectory, RECORDER_THREAD_NAME);
        }
        System.in.transferTo(OutputStream.nullOutputStream());
        Runtime.getRuntime().halt(0);
    }
}
