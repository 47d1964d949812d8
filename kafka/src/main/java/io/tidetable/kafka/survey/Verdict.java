package io.tidetable.kafka.survey;

import java.util.Optional;
import java.util.Set;

/**
 * What one round of a {@link BrokerSurvey} has found.
 *
 * @param members the addresses of the brokers that no broker leaves out of its list
 * @param view the topic, if the members that answered all have it, and describe it alike
 * @param doubt why Kafka may have records of which the members know nothing, if it may
 */
public record Verdict(Set<String> members, Optional<TopicView> view, Optional<String> doubt) {}
