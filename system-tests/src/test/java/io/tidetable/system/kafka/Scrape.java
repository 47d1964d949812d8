package io.tidetable.system.kafka;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tidetable.client.ClusterFile;
import io.tidetable.client.Credentials;
import io.tidetable.node.security.SecretsFolder;
import io.tidetable.tools.cluster.ClusterFolder;
import io.tidetable.tools.cluster.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Asks the HTTP ports of a cluster that uses TLS. */
final class Scrape {
    private Scrape() {}

    static List<String> kafkaSeries(LocalCluster cluster) throws Exception {
        List<String> series = new ArrayList<>();
        for (ClusterFile.Member node : ClusterFile.read(cluster.dir()).nodes())
            series.addAll(kafkaSeries(cluster, node));
        return series;
    }

    static List<String> kafkaSeries(LocalCluster cluster, ClusterFile.Member node) throws Exception {
        HttpResponse<String> response = get(cluster, node, "/metrics");
        if (response.statusCode() != 200) throw new IOException(response.body());
        return response.body()
                .lines()
                .filter(line -> line.startsWith("tidetable_kafka"))
                .toList();
    }

    static HttpResponse<String> get(LocalCluster cluster, ClusterFile.Member node, String path) throws Exception {
        SecretsFolder secrets = new ClusterFolder(cluster.dir()).secrets();
        Credentials admin = Credentials.read(secrets.adminCredentials());
        byte[] login = (admin.account() + ":" + admin.secret()).getBytes(StandardCharsets.UTF_8);
        var tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(secrets.authority().toFile())
                .build();
        try (var http = HttpClient.newBuilder().sslContext(tls.context()).build()) {
            var request = HttpRequest.newBuilder(URI.create("https://" + node.http() + path))
                    .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login));
            return http.send(request.build(), BodyHandlers.ofString());
        }
    }
}
