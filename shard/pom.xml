<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.ruthven</groupId>
    <artifactId>ruthven</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>ruthven-shard</artifactId>
  <description>The shard server, which keeps copies of slices and renders their pieces of each cut</description>

  <dependencies>
    <dependency>
      <groupId>io.ruthven</groupId>
      <artifactId>ruthven-server</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
