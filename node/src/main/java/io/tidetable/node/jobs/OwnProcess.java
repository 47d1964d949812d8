package io.tidetable.node.jobs;

import io.tidetable.client.ClientOptions;
import io.tidetable.consensus.ControlConfig;
import io.tidetable.core.metadata.ClusterOutline;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.net.auth.Account;
import io.tidetable.net.transport.Address;
import io.tidetable.node.memory.MemoryAccount;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What a {@link ProcessRole} uses of its process.
 *
 * @param outline empty while no incarnation is a member
 * @param requests gives a request to the running incarnation, and drops it if there is none
 * @param clients options for reaching the node at an address with the account of jobs
 */
public record OwnProcess(
        String id,
        Address address,
        Path folder,
        ControlLog controlLog,
        ControlConfig.Tls controlTls,
        MemoryAccount memory,
        Supplier<Optional<ClusterOutline>> outline,
        BiConsumer<Request, Caller> requests,
        Function<Address, ClientOptions> clients) {
    /** Does not wait for the answer. The caller must make the request again for as long as it is needed. */
    void request(Request request) {
        requests.accept(request, new Caller() {
            @Override
            public void reply(Reply reply) {}

            @Override
            public String account() {
                return Account.JOBS.name();
            }
        });
    }
}
