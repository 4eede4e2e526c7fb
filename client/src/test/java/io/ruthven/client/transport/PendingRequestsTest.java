package io.ruthven.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PendingRequestsTest {
    @Test
    void requestOutlivesTheReuseOfItsSlot() {
        PendingRequests<String> requests = new PendingRequests<>();
        long laterId = 1 + PendingRequests.SLOT_COUNT;
        requests.addRequest(1, "earlier");
        requests.addRequest(laterId, "later");

        assertThat(requests.listRequestIds()).containsExactly(1L, laterId);
        assertThat(requests.removeRequest(laterId)).isEqualTo("later");
        assertThat(requests.removeRequest(laterId)).isNull();
        assertThat(requests.findRequest(1)).isEqualTo("earlier");
        assertThat(requests.removeRequest(1)).isEqualTo("earlier");
        assertThat(requests.isEmpty()).isTrue();
    }
}
