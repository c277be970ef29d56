<!-- The broker that the Kafka tests run. scripts/get-kafka fetches it. -->
<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>twinsurge</groupId>
  <artifactId>test-broker</artifactId>
  <version>1</version>
  <dependencies>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka_2.13</artifactId>
      <version>4.4.0</version>
    </dependency>
  </dependencies>
</project>
