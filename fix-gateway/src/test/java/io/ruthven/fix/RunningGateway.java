package io.ruthven.fix;

import java.io.IOException;
import java.util.concurrent.FutureTask;

/** A gateway on its own thread. */
record RunningGateway(FixGateway gateway, FutureTask<Void> run) implements AutoCloseable {
    static RunningGateway start(GatewaySettings settings, Cluster cluster) throws IOException {
        FixGateway gateway = new FixGateway(settings, cluster);
        FutureTask<Void> run = new FutureTask<>(() -> {
            gateway.run();
            return null;
        });
        new Thread(run).start();
        return new RunningGateway(gateway, run);
    }

    @Override
    public void close() {
        gateway.requestStop();
        Futures.awaitResult(run);
    }
}
