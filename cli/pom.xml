<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tidetable</groupId>
    <artifactId>tidetable-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>tidetable-cli</artifactId>
  <description>The tidetable command</description>
  <dependencies>
    <dependency>
      <groupId>io.tidetable</groupId>
      <artifactId>tidetable-node</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tidetable</groupId>
      <artifactId>tidetable-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
    </dependency>
  </dependencies>
</project>
