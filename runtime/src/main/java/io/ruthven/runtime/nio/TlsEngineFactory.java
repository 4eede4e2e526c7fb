package io.ruthven.runtime.nio;

import java.net.InetSocketAddress;

/** Creates the engine of each connection. Never called on an event loop. */
public interface TlsEngineFactory {
    TlsEngine createClientEngine(InetSocketAddress server);

    TlsEngine createServerEngine();
}
