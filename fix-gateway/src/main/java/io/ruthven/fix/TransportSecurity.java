package io.ruthven.fix;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.List;
import java.util.Properties;
import java.util.regex.Pattern;
import org.apache.mina.core.filterchain.IoFilterChainBuilder;
import org.jspecify.annotations.Nullable;
import quickfix.Acceptor;
import quickfix.ConfigError;
import quickfix.Initiator;
import quickfix.mina.ssl.SSLConfig;
import quickfix.mina.ssl.SSLSupport;

/**
 * Makes a session authenticate its counterparty. By default QuickFIX/J listens on every interface, accepts any
 * certificate without a trust store, and silently replaces a key store or trust store that it cannot find.
 */
record TransportSecurity(GatewaySettings settings) {
    static final String LOOPBACK_HOST = "127.0.0.1";
    static final List<String> STORE_KEYS =
            List.of(SSLSupport.SETTING_KEY_STORE_NAME, SSLSupport.SETTING_TRUST_STORE_NAME);

    /** Another name is looked up for each connection, so its address at the start proves nothing. */
    private static final Pattern LOOPBACK_NAME =
            Pattern.compile("(?i)localhost|127(\\.\\d{1,3}){3}|\\[?(::1|(0{1,4}:){7}0{0,3}1)]?");

    void secureSession() throws ConfigError {
        if (settings.isAcceptor) {
            secureAcceptor();
        }
        if (!isEnabled(SSLSupport.SETTING_USE_SSL)) {
            return;
        }
        if (!settings.isAcceptor) {
            secureInitiator();
        } else if (isEnabled(SSLSupport.SETTING_NEED_CLIENT_AUTH)) {
            requireStores("a TLS acceptor verifies the venue's certificate; set ");
        }
    }

    /** Refuses plaintext off loopback, and a key store or trust store that QuickFIX/J could not load. */
    void checkTransport() throws ConfigError {
        if (isEnabled(SSLSupport.SETTING_USE_SSL)) {
            SSLConfig config = SSLSupport.getSslConfig(settings.sessionSettings, settings.sessionId);
            checkStore(SSLSupport.SETTING_KEY_STORE_NAME, config.getKeyStorePassword());
            checkStore(SSLSupport.SETTING_TRUST_STORE_NAME, config.getTrustStorePassword());
        } else if (!settings.isAcceptor && !settings.allowsPlaintext) {
            requireLoopbackHosts();
        }
    }

    private void requireLoopbackHosts() throws ConfigError {
        for (String key : getProperties().stringPropertyNames()) {
            boolean isHost =
                    key.startsWith(Initiator.SETTING_SOCKET_CONNECT_HOST) || key.equals(Initiator.SETTING_PROXY_HOST);
            if (isHost && !LOOPBACK_NAME.matcher(getSetting(key).strip()).matches()) {
                throw settings.createError(key + "=" + getSetting(key) + " is off loopback and requires TLS; set "
                        + SSLSupport.SETTING_USE_SSL + "=Y, or RuthvenAllowPlaintext=Y on a private line");
            }
        }
    }

    private void checkStore(String key, char @Nullable [] password) throws ConfigError {
        String name = getSetting(key);
        try {
            if (!name.isEmpty()
                    && KeyStore.getInstance(Path.of(name).toFile(), password).size() == 0) {
                throw settings.createError(key + "=" + name + " has no entry that " + key + "Password can read");
            }
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw settings.createError(key + "=" + name + " cannot be loaded: " + e.getMessage());
        }
    }

    /** The public authorities vouch only for host names. */
    private void secureInitiator() throws ConfigError {
        if (settings.checksHostName) {
            // An empty value would disable the check.
            settings.sessionSettings.setString(
                    settings.sessionId, SSLSupport.SETTING_ENDPOINT_IDENTIFICATION_ALGORITHM, "HTTPS");
        }
        if (getSetting(SSLSupport.SETTING_TRUST_STORE_NAME).isEmpty()) {
            if (!settings.checksHostName || listHosts().stream().anyMatch(VenueSslFilter::isIpAddress)) {
                throw settings.createError("the venue's certificate cannot be verified without its host name; set "
                        + SSLSupport.SETTING_TRUST_STORE_NAME);
            }
            Path authorities = Path.of(System.getProperty("java.home"), "lib", "security", "cacerts");
            settings.setDefault(SSLSupport.SETTING_TRUST_STORE_NAME, authorities.toString());
        }
    }

    /** Through a proxy, QuickFIX/J connects only to the first host. */
    private List<String> listHosts() throws ConfigError {
        Properties properties = getProperties();
        return properties.stringPropertyNames().stream()
                .filter(key -> key.startsWith(Initiator.SETTING_SOCKET_CONNECT_HOST))
                .sorted()
                .limit(properties.containsKey(Initiator.SETTING_PROXY_TYPE) ? 1 : Integer.MAX_VALUE)
                .map(key -> properties.getProperty(key).strip())
                .toList();
    }

    /** Returns what installs a {@link VenueSslFilter} on each connection, if the session verifies the venue's certificate. */
    IoFilterChainBuilder createChainBuilder() throws ConfigError {
        if (!isEnabled(SSLSupport.SETTING_USE_SSL)
                || (settings.isAcceptor && !isEnabled(SSLSupport.SETTING_NEED_CLIENT_AUTH))) {
            return IoFilterChainBuilder.NOOP;
        }
        try {
            return VenueSslFilter.createChainBuilder(
                    SSLSupport.getSslConfig(settings.sessionSettings, settings.sessionId),
                    !getSetting(SSLSupport.SETTING_KEY_STORE_NAME).isEmpty(),
                    settings.isAcceptor ? List.of() : listHosts());
        } catch (IOException | GeneralSecurityException e) {
            throw settings.createError(String.join(" or ", STORE_KEYS) + " cannot be loaded: " + e.getMessage());
        }
    }

    private void secureAcceptor() throws ConfigError {
        settings.setDefault(Acceptor.SETTING_SOCKET_ACCEPT_ADDRESS, LOOPBACK_HOST);
        settings.setDefault(SSLSupport.SETTING_ENABLED_PROTOCOLS, "TLSv1.3");
        String host = getSetting(Acceptor.SETTING_SOCKET_ACCEPT_ADDRESS);
        InetAddress address = new InetSocketAddress(host, 0).getAddress();
        if (address == null || !address.isLoopbackAddress()) {
            String problem = Acceptor.SETTING_SOCKET_ACCEPT_ADDRESS + "=" + host
                    + " is off loopback and requires mutual TLS; set ";
            for (String key : List.of(SSLSupport.SETTING_USE_SSL, SSLSupport.SETTING_NEED_CLIENT_AUTH)) {
                if (!isEnabled(key)) {
                    throw settings.createError(problem + key + "=Y");
                }
            }
            requireStores(problem);
        }
        settings.setDefault(SSLSupport.SETTING_NEED_CLIENT_AUTH, "Y");
    }

    private void requireStores(String problem) throws ConfigError {
        for (String key : STORE_KEYS) {
            if (getSetting(key).isEmpty()) {
                throw settings.createError(problem + key);
            }
        }
    }

    /** Refuses other spellings, which QuickFIX/J reads as N. */
    private boolean isEnabled(String key) throws ConfigError {
        return switch (getSetting(key)) {
            case "Y" -> true;
            case "N", "" -> false;
            default -> throw settings.createError(key + "=" + getSetting(key) + " is invalid: expected Y or N");
        };
    }

    private String getSetting(String key) throws ConfigError {
        return getProperties().getProperty(key, "");
    }

    private Properties getProperties() throws ConfigError {
        return settings.sessionSettings.getSessionProperties(settings.sessionId, true);
    }
}
