#!/usr/bin/env node
// Makes one call with the AWS SDK for JavaScript, and prints its result as JSON.
//
// Usage: call.mjs OPERATION PARAMETERS_AS_JSON

import { S3 } from "@aws-sdk/client-s3";

const [operation, parameters] = process.argv.slice(2);
const result = await new S3()[operation](JSON.parse(parameters));
console.log(JSON.stringify({ ...result, Body: await result.Body?.transformToString() }));
