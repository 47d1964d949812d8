<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tidetable</groupId>
    <artifactId>tidetable-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>tidetable-node</artifactId>
  <description>One server process: threads, sockets and settings</description>
  <dependencies>
    <dependency>
      <groupId>io.tidetable</groupId>
      <artifactId>tidetable-engine</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tidetable</groupId>
      <artifactId>tidetable-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tidetable</groupId>
      <artifactId>tidetable-control</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tidetable</groupId>
      <artifactId>tidetable-gateway</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
    </dependency>
  </dependencies>
</project>
