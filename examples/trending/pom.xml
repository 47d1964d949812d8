<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tidetable</groupId>
    <artifactId>tidetable-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tidetable-trending</artifactId>
  <description>A second job: decaying scores, sketches, a look-up and a roll-up</description>
  <dependencies>
    <dependency>
      <groupId>io.tidetable</groupId>
      <artifactId>tidetable-api</artifactId>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>io.tidetable</groupId>
      <artifactId>tidetable-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <finalName>trending</finalName>
  </build>
</project>
