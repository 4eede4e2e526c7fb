package io.ruthven.runtime.nio;

import javax.net.ssl.SSLEngine;

/** Creates the engine of each connection. Never called on an event loop, so it may read credentials from files. */
@FunctionalInterface
public interface TlsEngineFactory {
    SSLEngine createEngine();
}
