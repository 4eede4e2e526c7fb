package io.ruthven.runtime.nio;

import java.net.InetSocketAddress;
import javax.net.ssl.SSLEngine;

/** Creates the engine of each connection. Never called on an event loop. */
public interface TlsEngineFactory {
    SSLEngine createClientEngine(InetSocketAddress server);

    SSLEngine createServerEngine();
}
