package io.ruthven.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.CredentialsDirectory;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Chromium with the screen of a phone, driven through WebDriver. */
public final class Browser implements AutoCloseable {
    public static final int WIDTH_PIXELS = 360;

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Path home;
    private Process driver;
    private String sessionUrl;

    public Browser(Path home) {
        this.home = home;
    }

    /** Starts the browser with the administrator's credential, on the status page of a replica. */
    void openStatusPage(ClusterConfig config, int replicaId) throws Exception {
        CredentialsDirectory files = config.getCredentialsDirectory();
        String url = StatusEndpoints.formatUrl(config, replicaId);
        if (config.isTls()) {
            importCertificates(files);
        } else {
            url = url.replace(
                    "//",
                    "//admin:" + Files.readString(files.getTokenFile("admin")).strip() + "@");
        }
        openPage(url);
    }

    public void openPage(String url) throws Exception {
        if (driver == null) {
            startSession();
        }
        sendCommand("/url", Map.of("url", url));
    }

    public String evaluateScript(String expression) throws Exception {
        return sendCommand(
                        "/execute/sync",
                        Map.of("script", "return String(await (" + expression + "))", "args", List.of()))
                .asString();
    }

    public void waitForText(String selector, String expected) throws Exception {
        String expression = "document.querySelector('" + selector + "')?.innerText";
        for (int attempt = 0; attempt < 600 && !evaluateScript(expression).contains(expected); attempt++) {
            Thread.sleep(50);
        }
        assertThat(evaluateScript(expression)).contains(expected);
    }

    public void clickElement(String selector) throws Exception {
        sendCommand(findElement(selector) + "/click", Map.of());
    }

    /** Replaces the text of an input, and presses Enter. */
    public void submitText(String selector, String text) throws Exception {
        sendCommand(findElement(selector) + "/clear", Map.of());
        sendCommand(findElement(selector) + "/value", Map.of("text", text + "\n"));
    }

    void resizeScreen(int widthPixels) throws Exception {
        Map<String, Object> metrics =
                Map.of("width", widthPixels, "height", 900, "deviceScaleFactor", 1, "mobile", false);
        sendCommand("/goog/cdp/execute", Map.of("cmd", "Emulation.setDeviceMetricsOverride", "params", metrics));
    }

    String readClipboard() throws Exception {
        sendCommand("/permissions", Map.of("descriptor", Map.of("name", "clipboard-read"), "state", "granted"));
        return evaluateScript("navigator.clipboard.readText()");
    }

    @Override
    public void close() {
        if (driver != null) {
            client.sendAsync(
                            HttpRequest.newBuilder(URI.create(sessionUrl))
                                    .DELETE()
                                    .build(),
                            HttpResponse.BodyHandlers.discarding())
                    .whenComplete((response, error) -> driver.destroy())
                    .join();
        }
    }

    private void importCertificates(CredentialsDirectory files) throws Exception {
        String database = "sql:" + Files.createDirectories(home.resolve(".pki/nssdb"));
        Path bundle = home.resolve("admin.p12");
        runProgram(
                "openssl",
                "pkcs12",
                "-export",
                "-in",
                files.getIdentityFile("admin"),
                "-out",
                bundle,
                "-passout",
                "pass:");
        runProgram("certutil", "-d", database, "-N", "--empty-password");
        runProgram("certutil", "-d", database, "-A", "-n", "ca", "-t", "C,,", "-i", files.getTrustedCertificatesFile());
        runProgram("pk12util", "-d", database, "-i", bundle, "-W", "");
    }

    private void startSession() throws Exception {
        driver = startProgram("chromedriver", "--port=0");
        String line = driver.inputReader()
                .lines()
                .filter(text -> text.contains("successfully"))
                .findFirst()
                .orElseThrow();
        sessionUrl = "http://127.0.0.1:" + line.replaceAll("\\D", "") + "/session";
        List<String> arguments = new ArrayList<>(List.of(
                "--headless",
                "--disable-gpu",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + home.resolve("profile")));
        if (System.getProperty("user.name").equals("root")) {
            arguments.add("--no-sandbox");
        }
        Map<String, Object> options = Map.of(
                "args", arguments,
                "mobileEmulation",
                        Map.of("deviceMetrics", Map.of("width", WIDTH_PIXELS, "height", 740, "touch", false)),
                "prefs",
                        Map.of(
                                "profile.content_settings.exceptions.auto_select_certificate",
                                Curl.parseJson("{\"https://*,*\": {\"setting\": {\"filters\": [{}]}}}")));
        JsonNode session =
                sendCommand("", Map.of("capabilities", Map.of("alwaysMatch", Map.of("goog:chromeOptions", options))));
        sessionUrl += "/" + session.get("sessionId").asString();
    }

    private String findElement(String selector) throws Exception {
        return "/element/"
                + sendCommand("/element", Map.of("using", "css selector", "value", selector))
                        .iterator()
                        .next()
                        .asString();
    }

    private JsonNode sendCommand(String path, Object body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(sessionUrl + path))
                .POST(HttpRequest.BodyPublishers.ofString(JsonMapper.shared().writeValueAsString(body)))
                .build();
        HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return Curl.parseJson(response.body()).get("value");
    }

    private void runProgram(Object... command) throws Exception {
        Process process = startProgram(command);
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }

    private Process startProgram(Object... command) throws Exception {
        List<String> words = Stream.of(command).map(Object::toString).toList();
        assumeTrue(
                Stream.of(System.getenv("PATH").split(":", -1))
                        .anyMatch(entry -> Files.isExecutable(Path.of(entry, words.get(0)))),
                words.get(0) + " is not on PATH");
        ProcessBuilder builder = new ProcessBuilder(words).redirectErrorStream(true);
        builder.environment().put("HOME", home.toString());
        return builder.start();
    }
}
